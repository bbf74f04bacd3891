import * as dates from "date-fns";
import { de } from "date-fns/locale/de";

const pickup = dates.parseISO("2027-03-14T09:30:00Z");

export default {
  formats: () => [dates.format(pickup, "PPPPpppp"), dates.format(pickup, "EEEE, do MMMM", { locale: de }), dates.formatISO(pickup), dates.getISOWeek(pickup)],
  arithmetic: () => [dates.addBusinessDays(pickup, 9), dates.endOfQuarter(pickup), dates.sub(pickup, { months: 13 }), dates.differenceInCalendarDays(pickup, 0)],
  parsing: () => [dates.parse("07.01.2027 9 PM", "dd.MM.yyyy h a", pickup), dates.isValid(dates.parseISO("2027-02-30"))],
  intervals() {
    const interval = { start: new Date(2027, 1, 20), end: pickup };
    return [dates.eachWeekOfInterval(interval), dates.formatDuration(dates.intervalToDuration(interval)), dates.formatDistance(interval.start, pickup)];
  },
  intl: () => dates.intlFormat(pickup, { month: "long", day: "numeric" }, { locale: "en-GB" }),
  intlDistances: () => dates.intlFormatDistance(pickup, 0),
  currentTime: () => dates.isPast(0),
};
