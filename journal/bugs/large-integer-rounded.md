# Some large integers were stored as other integers

- **Found by** an independent test of functions and deploys.
- **Symptom.** 1799421000123456256 read back as 1799421000123456300.
- **Cause.** The check accepted any integer that a float64 holds exactly, but numbers are written with their shortest digits.
- **Fix.** Only digits that read back unchanged are accepted. It costs nothing.
- **Test.** `TestValueThatWouldChangeIsRefused`.
