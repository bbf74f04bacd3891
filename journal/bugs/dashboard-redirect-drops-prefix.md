# `/dashboard` redirected out of a proxy's prefix

- **Found by:** an independent test of proxies.
- **Symptom:** Behind nginx, `/db/dashboard` redirected to `/dashboard/`.
- **Cause:** `http.ServeMux` adds the slash with an absolute path.
- **Fix:** The path has the relative redirect that `/` has.
- **Test:** `TestRedirectsToTheDashboardKeepThePrefixOfAProxy`.
