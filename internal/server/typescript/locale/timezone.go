package locale

import (
	"archive/zip"
	"cmp"
	_ "embed"
	"fmt"
	"io/fs"
	"regexp"
	"strings"
	"sync"
	"time"
)

// zoneArchive is used instead of package time/tzdata, which prefers the machine's files to its own.
//
//go:embed zoneinfo.zip
var zoneArchive string

// getZoneLoaders maps each lower-case zone name to the function that parses the zone once.
var getZoneLoaders = sync.OnceValue(func() map[string]func() *time.Location {
	archive := requireEmbedded(zip.NewReader(strings.NewReader(zoneArchive), int64(len(zoneArchive))))
	loaders := map[string]func() *time.Location{}
	for _, file := range archive.File {
		loaders[strings.ToLower(file.Name)] = sync.OnceValue(func() *time.Location {
			return requireEmbedded(time.LoadLocationFromTZData(file.Name, requireEmbedded(fs.ReadFile(archive, cmp.Or(zoneLinks[file.Name], file.Name)))))
		})
	}
	delete(loaders, "factory") // a placeholder, not a zone
	return loaders
})

// requireEmbedded panics if a file of this package cannot be parsed.
func requireEmbedded[T any](result T, err error) T {
	if err != nil {
		panic(fmt.Errorf("parse embedded locale data: %w", err))
	}
	return result
}

// nonstandardZone matches the time zones that Node.js accepts beside those of the IANA database: offsets, and names from Java.
var nonstandardZone = regexp.MustCompile(`^(?i)([-+]\d\d(:?\d\d)?|SystemV/.*|A[CEGRS]T|B[ES]T|C[ANST]T|E[AC]T|I[ES]T|JST|MIT|N[ES]T|P[LNRS]T|[SV]ST)$`)

func (r *optionReader) readTimeZone() *time.Location {
	name, isPresent := readOption(r, "timeZone", `the name of an IANA time zone, such as "America/Chicago"`, func(name string) bool {
		exists := getZoneLoaders()[strings.ToLower(name)] != nil
		r.isInvalid = r.isInvalid || !exists && !nonstandardZone.MatchString(name)
		return exists
	})
	if !isPresent {
		return time.UTC
	}
	return getZoneLoaders()[strings.ToLower(name)]()
}

// formatOffset returns a name such as GMT-6 or GMT+5:30, or if isLong, GMT-06:00.
func formatOffset(offsetSeconds int, minusSign string, isLong bool) string {
	sign := "+"
	if offsetSeconds < 0 {
		sign, offsetSeconds = minusSign, -offsetSeconds
	}
	hours, minutes, seconds := offsetSeconds/3600, offsetSeconds/60%60, offsetSeconds%60
	name := fmt.Sprintf("GMT%s%d", sign, hours)
	if isLong {
		name = fmt.Sprintf("GMT%s%02d", sign, hours)
	}
	if isLong || minutes > 0 || seconds > 0 {
		name += fmt.Sprintf(":%02d", minutes)
	}
	if seconds > 0 {
		name += fmt.Sprintf(":%02d", seconds)
	}
	return name
}

// abbreviatedZone matches the zones whose abbreviations in the IANA database are also their short names in
// American and Canadian English. Elsewhere they often are not: China has CST too.
var abbreviatedZone = regexp.MustCompile(`^((Etc/)?UTC|Pacific/Honolulu|US/(Alaska|Arizona|Central|Eastern|Hawaii|Mountain|Pacific)|` +
	`America/(Anchorage|Boise|Chicago|Denver|Detroit|Los_Angeles|Menominee|New_York|Phoenix|Puerto_Rico|(Indiana|Kentucky|North_Dakota)/.*|` +
	`Edmonton|Halifax|Moncton|Regina|Toronto|Vancouver|Winnipeg|Matamoros|Mexico_City|Monterrey|Tijuana))$`)

// unabbreviatedZone matches the zones whose short name in American English is GMT or an offset.
var unabbreviatedZone = regexp.MustCompile(`^((Africa|Asia|Australia|Europe|Indian|America/Argentina)/.*|Pacific/(Auckland|Fiji)|Atlantic/(Azores|Canary|Reykjavik)|` +
	`America/(Asuncion|Bogota|Buenos_Aires|Caracas|Guayaquil|La_Paz|Lima|Montevideo|Santiago|Sao_Paulo|St_Johns))$`)

// shortZoneNames are the abbreviations of abbreviatedZone that the CLDR has, for times from 1970 on.
var shortZoneNames = strings.Fields("AST ADT EST EDT CST CDT MST MDT PST PDT AKST AKDT HST")
