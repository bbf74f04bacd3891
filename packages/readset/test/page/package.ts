// Gives the package to the scripts that a test evaluates in the page.

import * as clientPackage from "readset/client";
import "../support/single-dial";

declare global {
  var readset: typeof clientPackage;
  var client: clientPackage.ReadsetClient;
}

globalThis.readset = clientPackage;
