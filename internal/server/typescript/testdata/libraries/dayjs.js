import dayjs from "dayjs";
import "dayjs/locale/de.js";
import customParseFormat from "dayjs/plugin/customParseFormat.js";
import duration from "dayjs/plugin/duration.js";
import isoWeek from "dayjs/plugin/isoWeek.js";
import relativeTime from "dayjs/plugin/relativeTime.js";
import timezone from "dayjs/plugin/timezone.js";
import utc from "dayjs/plugin/utc.js";

for (const plugin of [customParseFormat, duration, isoWeek, relativeTime, timezone, utc]) dayjs.extend(plugin);
const pickup = dayjs("2027-03-14T09:30:00Z");

export default {
  formats: () => [pickup.format(), pickup.format("ddd, MMM D YYYY h:mm A"), pickup.locale("de").format("dddd MMMM"), pickup.isoWeek(), String(pickup)],
  arithmetic: () => [pickup.add(11, "month").endOf("month"), pickup.startOf("week"), pickup.diff("2026-01-31", "month", true), pickup.isBefore("2028")],
  parsing: () => ["2027-01-07 09:30", "Jan 7, 2027 9:30 PM", "Thu, 07 Jan 2027 09:30:00 GMT", "1/7/2027", "soon"].map((text) => dayjs(text).format()),
  customParsing: () => [dayjs("07.01.2027", "DD.MM.YYYY", true), dayjs("31.02.2027", "DD.MM.YYYY", true).isValid()],
  zones: () => ["America/Chicago", "Asia/Kolkata"].map((zone) => pickup.tz(zone).format()),
  localTimes: () => dayjs.tz("2027-07-01 08:00", "America/Chicago").toISOString(),
  durations: () => [dayjs.duration(100, "minutes").toISOString(), pickup.from("2027-03-10")],
};
