const integerFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const roundedFormat = new Intl.NumberFormat("en", {
  maximumSignificantDigits: 3,
});
const clockFormat = new Intl.DateTimeFormat("en", {
  timeStyle: "medium",
  hourCycle: "h23",
});

export const formatCount = (count: number) => integerFormat.format(count);

export const formatRate = (rate: number) => (rate < 100 ? rate.toFixed(1).replace(/\.0$/, "") : formatCount(rate));

export function formatDuration(seconds: number): string {
  if (seconds === 0) return "0";
  if (seconds < 1e-4) return `${roundedFormat.format(seconds * 1e6)} µs`;
  return seconds < 1 ? `${roundedFormat.format(seconds * 1e3)} ms` : `${roundedFormat.format(seconds)} s`;
}

export function formatBytes(byteCount: number): string {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const exponent = Math.min(Math.floor(Math.log2(Math.max(byteCount, 1)) / 10), units.length - 1);
  return `${roundedFormat.format(byteCount / 1024 ** exponent)} ${units[exponent]}`;
}

export const formatClock = (timeMs: number) => clockFormat.format(timeMs);

/** A timestamp is close to the time of day in microseconds. */
export function formatTimestamp(timestamp: number): string {
  const timeMs = Math.floor(timestamp / 1000);
  return `${formatClock(timeMs)}.${String(timeMs % 1000).padStart(3, "0")}`;
}

export function formatServerScope(reportedCount: number, serverCount: number): string {
  if (reportedCount < serverCount) return `on ${reportedCount} of ${serverCount} servers`;
  return serverCount > 1 ? `on ${serverCount} servers` : "on 1 server";
}
