import { describeError, fetchReport, hasToken, signIn, signOut } from "./api.js";
import { renderData } from "./data.js";
import { createBanner, createBox, createCode, createElement, createMuted } from "./dom.js";
import { renderFunctions } from "./functions.js";
import { renderOverview } from "./overview.js";
import { renderQueries } from "./queries.js";
import { renderStorage } from "./storage.js";

/** Renders a page, which keeps itself current until signal aborts. */
type RenderPage = (signal: AbortSignal, selectedName: string) => HTMLElement[] | Promise<HTMLElement[]>;

const pages = new Map<string, RenderPage>([
  ["overview", renderOverview],
  ["storage", renderStorage],
  ["queries", renderQueries],
  ["data", async (signal, name) => [renderData(await fetchReport("app", signal), name, signal)]],
  ["functions", async (signal, name) => [renderFunctions(await fetchReport("app", signal), name)]],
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

  async function showPage(): Promise<void> {
    current.abort();
    const { signal } = (current = new AbortController());
    const [requestedPage = "", selectedName = ""] = location.hash.slice(1).split("/");
    const pageName = pages.has(requestedPage) ? requestedPage : "overview";
    navigation.replaceChildren(
      ...[...pages.keys()].map((name) =>
        createElement("a", { href: `#${name}`, ariaCurrent: name === pageName ? "page" : null }, name),
      ),
    );
    let elements: HTMLElement[];
    try {
      elements = await (pages.get(pageName) ?? renderOverview)(signal, decodeURIComponent(selectedName));
    } catch (error) {
      elements = [Object.assign(createBanner(), { textContent: describeError(error) })];
    }
    if (!signal.aborted) content.replaceChildren(...elements);
  }

  onhashchange = () => void showPage();
  void showPage();
}

function showSignIn(): void {
  const banner = createBanner();
  const input = createElement("input", {
    type: "password",
    required: true,
    autocomplete: "current-password",
  });
  const form = createElement(
    "form",
    { className: "card sign-in" },
    createLogo(),
    createElement("label", {}, "Admin token", input),
    banner,
    createElement("button", { className: "primary" }, "Sign in"),
    createMuted("For a local cluster, it is in the file ", createCode("admin-token"), " of the data directory."),
  );
  form.onsubmit = (event) => {
    event.preventDefault();
    signIn(input.value.trim()).then(showDashboard, (error: unknown) => {
      banner.textContent = `Not signed in: ${describeError(error)}`;
    });
  };
  document.body.replaceChildren(form);
  input.focus();
}

if (hasToken()) showDashboard();
else showSignIn();
