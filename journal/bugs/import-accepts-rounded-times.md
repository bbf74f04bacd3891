# A round trip through a spreadsheet moved times by up to 83 minutes

- **Found:** An independent trial of the product.
- **Cause:** A spreadsheet saves a number of over 11 digits as `1.7994E+12`, and any exponent was accepted.
- **Fix:** That form is refused for the exponents of 12 to 16 digits, unless `--accept rounded` is passed. A marker in exports was rejected, since other programs would read the numbers as text.
- **Test:** `TestNumberThatASpreadsheetHasRoundedIsRefused`.
