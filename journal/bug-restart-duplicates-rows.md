# `import --restart` duplicates rows after a resumed import

Found by an independent test of the operator's tools: 100,000 rows with generated ids became 200,000.

`findRun` replaces a finished run's key time with the file's modification time, although a resumed run kept the first one.

Open, with no test. No fix was tried. Storing the time that the finishing command saw would tell the cases apart.
