import { createReportLoader, describeError, hasToken, signIn, signOut, wasTokenRefused } from "./api.js";
import { renderData } from "./data.js";
import { createBanner, createBox, createCode, createElement, createMuted } from "./dom.js";
import { renderFunctions } from "./functions.js";
import { renderOverview } from "./overview.js";
import { renderQueries } from "./queries.js";
import type { AppReport } from "./reports.js";
import { readRoute } from "./route.js";
import { createLiveSection } from "./section.js";
import { renderStorage } from "./storage.js";

/** Renders a page, which keeps itself current until signal aborts. */
type RenderPage = (signal: AbortSignal) => HTMLElement;

/** Returns a page that is rendered again after each deploy that changes the part of the app that it shows. */
function createAppPage<Part extends keyof AppReport>(
  part: Part,
  render: (content: AppReport[Part], signal: AbortSignal) => HTMLElement,
): RenderPage {
  return (signal) => {
    const box = createBox("", createBox("card empty", "Loading…"));
    let shownText = "";
    let shown = new AbortController();
    function showApp(app: AppReport): void {
      if (JSON.stringify(app[part]) === shownText) return;
      shown.abort();
      [shown, shownText] = [new AbortController(), JSON.stringify(app[part])];
      box.replaceChildren(render(app[part], AbortSignal.any([signal, shown.signal])));
    }
    return createLiveSection(signal, createReportLoader("app"), showApp, box).element;
  };
}

const pages = new Map<string, RenderPage>([
  ["overview", renderOverview],
  ["storage", renderStorage],
  ["queries", renderQueries],
  ["data", createAppPage("tables", renderData)],
  ["functions", createAppPage("functions", renderFunctions)],
]);

const createLogo = () => createBox("logo", createElement("img", { src: "icon.svg", alt: "" }), "readset");

function showDashboard(): void {
  const navigation = createElement("nav");
  const content = createElement("main", { className: "rows" });
  const signOutButton = createElement("button", { onclick: signOut }, "Sign out");
  document.body.replaceChildren(
    createElement("header", {}, createLogo(), navigation, createMuted(location.host), signOutButton),
    content,
  );
  let current = new AbortController();

  function showPage(): void {
    current.abort();
    current = new AbortController();
    const { page } = readRoute();
    const pageName = pages.has(page) ? page : "overview";
    navigation.replaceChildren(
      ...[...pages.keys()].map((name) =>
        createElement("a", { href: `#${name}`, ariaCurrent: name === pageName ? "page" : null }, name),
      ),
    );
    content.replaceChildren((pages.get(pageName) ?? renderOverview)(current.signal));
  }

  onhashchange = showPage;
  showPage();
}

function showSignIn(): void {
  const banner = wasTokenRefused() ? createBanner("The server no longer accepts the token.") : createBanner();
  const input = createElement("input", {
    type: "password",
    required: true,
    autocomplete: "current-password",
  });
  const button = createElement("button", { className: "primary" }, "Sign in");
  const form = createElement(
    "form",
    { className: "card sign-in" },
    createLogo(),
    createElement("label", {}, "Admin token", input),
    banner,
    button,
    createMuted("For a local cluster, it is in the file ", createCode("admin-token"), " of the data directory."),
  );
  form.onsubmit = (event) => {
    event.preventDefault();
    button.disabled = true;
    signIn(input.value.trim()).then(showDashboard, (error: unknown) => {
      button.disabled = false;
      banner.textContent = `Not signed in: ${describeError(error)}`;
    });
  };
  document.body.replaceChildren(form);
  input.focus();
}

if (hasToken()) showDashboard();
else showSignIn();
