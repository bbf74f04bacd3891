// The JSON of the Go package. Go writes an empty list as null.

export interface Sample {
  time: number;
  pushP50Seconds: number | null;
  pushP99Seconds: number | null;
  frontierLagSeconds: number;
  connectionCount: number;
  subscriptionCount: number;
  queryCount: number;
  intervalCount: number;
  indexBytes: number;
  mutationsPerSecond: number;
  runsPerSecond: number;
  pushesPerSecond: number;
}

export interface Server {
  name: string;
  self: boolean;
  /** null without a current report. */
  sample: Sample | null;
  frontierHolder: string;
  silenceSeconds: number;
  /** Its report is overdue. An idle server can lack a sample without that. */
  silent: boolean;
  impaired: boolean;
}

export interface Overview {
  servers: Server[];
  peerProblem: string;
  total: Sample;
  samples: Sample[] | null;
}

export interface StorageNode {
  storeId: string;
  address: string;
  zone: string;
  state: string;
  live: boolean;
  diskSlow: boolean;
  diskFull: boolean;
  silenceMs: number;
  replicaCount: number;
  leaderCount: number;
}

export interface Region {
  id: number;
  start: string;
  leader: string;
  voters: string[];
  learners: string[];
  bytes: number;
  writesPerSecond: number;
  changing: boolean;
}

export interface StorageReport {
  clusterId: string;
  problems: string[];
  /** Empty without a leader of the system region. Only problems and nodes are known then. */
  oracleLeader: string;
  replicationFactor: number;
  regionCount: number;
  frontierHolders: { description: string; lagMs?: number }[];
  nodes: StorageNode[];
  regionPageSize: number;
  regions: Region[] | null;
  hottestRegions: Region[] | null;
}

export interface FunctionCost {
  function: string;
  /** Absent for a query. */
  kind?: AppFunction["kind"];
  runCount: number;
  runSeconds: number;
  patchCount: number;
  obstacleField: string;
}

export interface QueryCost extends FunctionCost {
  arguments: string;
  claimsRead: string[] | null;
  subscriberCount: number;
  intervalCount: number;
  resultBytes: number;
  serverCount: number;
  lastChange: { timestamp: number; deploy: boolean; key: string; interval: string } | null;
}

export interface QueryReport {
  reportedCount: number;
  serverCount: number;
  peerProblem: string;
  functions: FunctionCost[] | null;
  queries: QueryCost[] | null;
  keys:
    | {
        key: string;
        writeCount: number;
        matchCount: number;
        lastTimestamp: number;
      }[]
    | null;
}

export interface Field {
  name: string;
  type: string;
  optional: boolean;
}

export interface Table {
  name: string;
  fields: Field[];
  indexes: {
    name: string;
    fields: Field[];
    unique: boolean;
    arrayField?: string;
    type?: "aggregate" | "geo" | "search";
    valueFields?: string[];
  }[];
}

export interface AppFunction {
  name: string;
  kind: "query" | "mutation" | "action" | "httpAction";
  internal: boolean;
  arguments: Field[] | null;
}

export interface AppReport {
  tables: Table[] | null;
  functions: AppFunction[] | null;
}

export interface Reports {
  overview: Overview;
  storage: StorageReport;
  queries: QueryReport;
  app: AppReport;
}
