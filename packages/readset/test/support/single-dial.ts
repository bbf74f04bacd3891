// A test accepts one connection of a mock server, so a busy machine must not make a client open a second socket.

import { Dialer } from "../../src/client/dial";

Dialer.prototype.getStep = () => ({ dialCount: 1, delayMs: 5000 });
