const dollars = new Intl.NumberFormat("en-US", { style: "currency", currency: "USD", maximumFractionDigits: 0 });
const dayAndTime = new Intl.DateTimeFormat("en-US", {
  month: "short",
  day: "numeric",
  hour: "2-digit",
  minute: "2-digit",
  hourCycle: "h23",
});

export function formatRate(rate: number): string {
  return dollars.format(rate);
}

export function formatTime(seconds: number): string {
  return dayAndTime.format(seconds * 1000);
}

/** Drops the district that starts every id. */
export function formatId(id: string): string {
  return id.slice(id.indexOf("-") + 1);
}
