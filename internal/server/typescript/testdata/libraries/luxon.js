import { DateTime, Duration, IANAZone, Interval } from "luxon";

const getPickup = () => DateTime.fromMillis(1805011200000, { zone: "America/Chicago" });

export default {
  formats: () => [getPickup().toISO(), getPickup().toFormat("ccc, LLL d yyyy h:mm a ZZZZ"), getPickup().toRFC2822(), getPickup().weekNumber],
  presets: () => ["DATE_SHORT", "DATE_HUGE", "DATETIME_MED", "DATETIME_FULL", "TIME_24_SIMPLE"].map((name) => getPickup().toLocaleString(DateTime[name])),
  arithmetic: () => [getPickup().minus({ days: 1 }), getPickup().endOf("month"), getPickup().setZone("Asia/Kolkata"), getPickup().isInDST],
  parsing: () => [DateTime.fromISO("2027-01-07T09:30", { zone: "Europe/Berlin" }), DateTime.fromFormat("March 7 2027", "LLLL d yyyy"), DateTime.fromISO("soon").invalidReason],
  zoneNames: () => ["America/Chicago", "America/Nowhere"].map((name) => IANAZone.isValidZone(name)),
  durations: () => [Duration.fromISO("PT100M").shiftTo("hours", "minutes").toObject(), Interval.after(getPickup(), { days: 2 }).splitBy({ days: 1 }).map(String)],
  relativeTimes: () => getPickup().toRelative({ base: getPickup().plus({ days: 3 }) }),
  otherLocales: () => getPickup().setLocale("de").toFormat("cccc"),
  localeWeeks: () => getPickup().startOf("week", { useLocaleWeeks: true }),
};
