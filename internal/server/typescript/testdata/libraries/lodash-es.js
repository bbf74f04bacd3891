import * as _ from "lodash-es";

const loads = [{ id: "b", rate: 2.5, drop: { zip: "1" } }, { id: "a", rate: 9, drop: { zip: "2" } }, { id: "c", rate: 2.5, drop: { zip: "1" } }];

export default {
  collections: () => [_.sortBy(loads, "id"), _.orderBy(loads, ["rate", "id"], ["asc", "desc"]), _.groupBy(loads, "drop.zip"), _.keyBy(loads, "id"),
    _.countBy(loads, "rate"), _.partition(loads, { rate: 9 }), _.uniqBy(loads, "rate")],
  arrays: () => [_.chunk(_.range(7), 3), _.zip([1, 2], "ab".split("")), _.xor(_.range(300), _.range(1, 301)), _.flattenDeep([1, [[2]]])],
  objects: () => [_.merge({}, ...loads), _.set({}, "a[0].b", 1), _.get(loads, "1.drop.zip"), _.omit(loads[0], "drop.zip"), _.mapValues(loads[0], String)],
  clones() {
    const source = { date: new Date(1), map: new Map([[1, new Set([2])]]), bytes: Uint8Array.of(1), pattern: /a/g };
    return [_.isEqual(_.cloneDeep(source), source), _.isPlainObject(source), _.isEmpty(source.map), _.isNative(Map), _.isError(new Error())];
  },
  strings: () => ["camelCase", "kebabCase", "startCase", "deburr", "escape", "words", "truncate"].map((name) => _[name]("déjà vu <XMLHttp> 2nd_load 🚚 in a long text")),
  numbers: () => [_.sumBy(loads, "rate"), _.meanBy(loads, "rate"), _.round(1.005, 2), _.clamp(5, 1, 3)],
  chains: () => _.default.chain(loads).map("rate").uniq().sum().value(),
  functions: () => [_.memoize((n) => n * 2)(2), _.flow(_.add, String)(1, 2), _.once(() => 1)()],
  currying: () => _.curry((a, b) => a + b)(1)(2),
  templates: () => _.template("<%= a %>")({ a: 1 }),
  timers: () => _.throttle(() => 1, 1)(),
};
