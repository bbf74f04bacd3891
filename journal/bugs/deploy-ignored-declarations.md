# A deploy ignored a router or recurring jobs that were not exported

- **Found by:** a trial of the TypeScript API by a new user.
- **Symptom:** With `export const http = httpRouter()`, or a list of jobs without an export, the deploy succeeded, the route answered 404 and the job
  never ran.
- **Cause:** The server looked only at exports.
- **Fix:** `httpRouter` and `cronJobs` record their lists, and a bundle fails to load unless some module exports each element. The library is part of
  a bundle, so a stored bundle of an earlier release records nothing and still loads.
- **Test:** `TestRouteOrRecurringJobThatIsNotExportedFailsTheDeploy`.

## Functions

- **Symptom:** The same for a function inside an exported object, in a `.tsx` file, or in a directory that is a symbolic link. Its calls got `not_found`.
- **Fix:** Each builder records the stack of its call, which the source maps make equal in all modules. A bundle fails to load if an export contains a function that no module exports by name.
  The build fails for such a file if no module imports it, it exports what looks like a definition, and its bundle keeps a builder.
- **Rejected:** Deploying those files would publish functions that were not served before, and compile the files of a front end.
- **Regression:** An independent test found valid apps that the first version refused: a page that imports a module and calls any `buildQuery(...)`, and a module that is also loaded with `import()`, whose stacks have the bundler's
  initializer. Only exports count now, and a stack ends at that initializer.
- **Classes and loops:** The static members of an exported class are searched too. Functions from one loop have one stack, so they are counted: if a module has more of them nested than the other modules export, one is ignored.
- **Second regression:** An independent test found that the search of the exports, in JavaScript, took 45 µs for each object, within the module's run time. A table of 200,000 entries deployed in 20 s instead of 1.5, and one of 420,000 was refused.
  The search now reads the engine's objects from Go. The larger table deploys in 3.0 s, against 2.3 and 2.8 s without a search (`TestSearchForNestedFunctionsAllocatesNothingForALargeExport`). It no longer looks into a `Proxy`.
  Rejected by argument: searching only if no module exports some function by name would parse the source maps of most apps at each load.
- **Still open** (`TestKnownIssueSomeIgnoredFunctionsAreNotRefused`): A `.tsx` file that a module imports may export a function for that module to wrap, as `_lib.ts` may, so no rule separates that from a forgotten export.
  Only running any other `.tsx` file tells what its wrappers return. That was not built, since each build would bundle and run every file of a front end that exports the result of a call, such as `memo(...)`.
- **Test:** `TestFunctionThatWouldBeIgnoredFailsTheDeploy` and `TestFunctionThatSomeModuleExportsMayAlsoBeElsewhere`.
