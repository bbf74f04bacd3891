# Errors of the table API showed stored data to any caller

- **Found by** an independent test of the gateway.
- **Symptom.** A schema error had a record's key, an e-mail address, in its path. `scheduler.cancel` quoted its argument.
- **Cause.** Paths and arguments were taken for code, though they can be data.
- **Fix.** For writes and scheduled arguments, the message has `*` for keys of records, undeclared nested names and JSON pointers. The admin
  and the log get the whole path. Messages about ids, counts and times do not quote them. An undeclared top-level name is shown only if it
  is a valid field name, since it is nearly always a typing error.
- **Second fix.** A later test found that the JSON library's error for an unpaired surrogate in a nested string quotes the next six characters. That text is replaced.
- **Tests.** `TestErrorMessagesQuoteNoData`, `TestErrorForAnUnpairedSurrogateQuotesNoText`.
