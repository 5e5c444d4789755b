// Replica health, and each site's participation and budget.

import {
  createBadge,
  createCard,
  createLegend,
  createMeter,
  createName,
  createPageHeader,
  createProperties,
  createTable,
  formatNotice,
  hideTooltip,
  showTooltip,
} from "./components.js";
import { createHtml } from "./dom.js";
import { formatCount, formatPercent, formatQuantity, joinNames } from "./format.js";

const BUDGET_WARNING_FRACTION = 0.9;
// It outlasts a visit to another page.
const order = {};

function describeSite(site) {
  if (!site.is_active) return ["inactive", "muted"];
  if (site.fault) return ["excluded", "bad"];
  if (!site.is_connected) return ["disconnected", "bad"];
  const fraction = Math.max(site.budget_fraction_spent, site.exposure_fraction_spent);
  return fraction >= BUDGET_WARNING_FRACTION ? ["low budget", "warning"] : ["connected", "accent"];
}

function describeReplica(status) {
  if (!status) return ["unreachable", "bad"];
  if (status.problem) return ["not ready", "warning"];
  if (status.is_leader) return ["leader", "good"];
  return status.leader_name ? ["follower", "accent"] : ["no leader", "warning"];
}

function createReplicaCard({ name, address, status, error }, replicaCount) {
  const entries = status
    ? [
        ["Log index", formatCount(status.log_index)],
        ["Connected sites", `${status.connected_site_count} / ${status.site_count}`],
      ]
    : [];
  const properties = createProperties([["Address", address], ...entries]);
  const problem = error ?? status.problem;
  const footnote = problem && createHtml("p", { class: "footnote" }, problem);
  return createCard(name, createBadge(...describeReplica(status)), 12 / Math.min(replicaCount, 3), properties, footnote);
}

function createSiteMap(sites, getParticipation) {
  const createCell = (site) =>
    createHtml("span", {
      "data-tone": describeSite(site)[1],
      style: { "--spent": formatPercent(site.budget_fraction_spent ?? 0, 1) },
      onpointerenter: (event) =>
        showTooltip(event, site.name, [
          ["State", describeSite(site)[0]],
          ["Budget spent", formatPercent(site.budget_fraction_spent, 1)],
          ["Exposure spent", formatPercent(site.exposure_fraction_spent, 1)],
          ["Participation", formatPercent(getParticipation(site), 1)],
        ]),
      onpointerleave: hideTooltip,
    });
  const groups = [...Map.groupBy(sites, (site) => site.group).values()];
  return createHtml("div", { class: "site-map" }, groups.map((group) => createHtml("div", {}, group.map(createCell))));
}

function createFractionColumn(title, getFraction, isOptional) {
  const render = (site) => formatPercent(getFraction(site), 1);
  return { title, isNumeric: true, isOptional, getKey: (site) => getFraction(site) ?? 0, render };
}

function listBudgetColumns(title, key) {
  const render = (site) => createMeter(site[key] ?? 0, site[key] >= BUDGET_WARNING_FRACTION ? "warning" : "accent");
  return [createFractionColumn(title, (site) => site[key], false), { title: "", isOptional: true, render }];
}

function listColumns(getParticipation) {
  const formatDatasets = (site) => site.datasets.map(({ name, group }) => `${name} (${group ?? "no group"})`).join(", ");
  return [
    { title: "Site", getKey: (site) => site.name, render: (site) => createName(site.name) },
    { title: "State", getKey: (site) => describeSite(site)[0], render: (site) => createBadge(...describeSite(site)) },
    { title: "Datasets (group)", isOptional: true, getKey: formatDatasets, render: formatDatasets },
    createFractionColumn("Participation", getParticipation, true),
    createFractionColumn("Busy slots", (site) => site.slot_utilization, true),
    ...listBudgetColumns("Budget spent", "budget_fraction_spent"),
    ...listBudgetColumns("Exposure spent", "exposure_fraction_spent"),
  ];
}

function formatVersions(offer) {
  const countSites = (item) => formatCount(item.current_sites.length + item.previous_sites.length);
  return offer.versions.map((item) => `${item.version} (${countSites(item)})`).join(", ") || "–";
}

const OFFER_COLUMNS = [
  { title: "Dataset", render: (offer) => offer.dataset },
  { title: "Trainer", render: (offer) => createName(offer.trainer) },
  { title: "Versions (sites)", isOptional: true, render: (offer) => createHtml("p", { class: "wrapped" }, formatVersions(offer)) },
  { title: "Metrics", isOptional: true, render: (offer) => offer.metrics.join(", ") || "–" },
  { title: "Not offered by", render: (offer) => createHtml("p", { class: "wrapped" }, joinNames(offer.missing_sites) || "–") },
  { title: "Sites", isNumeric: true, render: (offer) => formatCount(offer.sites.length) },
];

const getHeldFraction = (item) => Math.max(0, ...Object.values(item.held_fractions));

function formatHoldings({ studies }) {
  const sorted = studies.toSorted((left, right) => right.budget_fraction - left.budget_fraction);
  return joinNames(sorted.map((study) => `${study.name} (${study.state.replace("_", " ")}, ${formatPercent(study.budget_fraction, 1)})`));
}

const QUOTA_COLUMNS = [
  { title: "User", render: (item) => createName(item.user) },
  { title: "Largest studies", isOptional: true, render: (item) => createHtml("p", { class: "wrapped" }, formatHoldings(item) || "–") },
  { title: "Budget held", isNumeric: true, render: (item) => formatPercent(getHeldFraction(item), 1) },
  { title: "Budget quota", isNumeric: true, render: (item) => formatPercent(item.quota.budget_fraction, 1) },
  { title: "Max priority", isNumeric: true, render: (item) => String(item.quota.max_priority) },
];

export function createConsortiumPage() {
  return {
    title: "Consortium",
    paths: ["/sites", "/offers", "/quotas"],
    render(container, { status, replicas, data: [sites, offers, quotas] }) {
      const getParticipation = (site) => Math.min(site.release_count / (status.release_count || 1), 1);
      const legend = createLegend([
        ["connected", "var(--accent)"],
        ["low budget", "var(--warning)"],
        ["disconnected", "var(--bad)"],
      ]);
      const footnote = "One cell per site, arranged in roster groups, and filled by the fraction of its budget spent.";
      container.replaceChildren(
        createPageHeader(
          "Consortium",
          null,
          `${status.consortium} · ${formatQuantity(status.site_count, "site")} · a release needs at least ${status.minimum_cohort_size}`,
        ),
        ...status.roster_warnings.map((text) => createHtml("p", { class: "notice" }, formatNotice(text))),
        ...replicas.map((replica) => createReplicaCard(replica, replicas.length)),
        createCard(
          "Privacy budgets",
          legend,
          12,
          createSiteMap(sites, getParticipation),
          createHtml("p", { class: "footnote" }, footnote),
        ),
        ...(offers.length ? [createCard("Trainers", "", 12, createTable(OFFER_COLUMNS, offers))] : []),
        createCard("Quotas", "a user's studies hold what they have reserved or spent", 12, createTable(QUOTA_COLUMNS, quotas.users)),
        createCard(
          "Sites",
          "participation is the fraction of releases that include the site",
          12,
          createTable(listColumns(getParticipation), sites, order),
        ),
      );
    },
  };
}
