# `cluster up` failed in a shell with `READSET_CERTS_DIR`

- **Found:** An independent trial of the product.
- **Cause:** The nodes inherited the variable and used TLS, while the command did not.
- **Fix:** The variables for certificates and advertised addresses are cleared for the nodes of a local cluster.
- **Test:** `TestLocalClusterIgnoresTheVariablesOfAnotherCluster`.
