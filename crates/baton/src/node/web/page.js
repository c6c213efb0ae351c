// Asks the node for an overview every two seconds, and draws it. The history lives only here.

const POLL_MS = 2000;
const SAMPLES_MAX = 150;
const SAMPLES_MIN = 30;
const ROWS_MAX = 6;
const PATH_MAX = 28;
const PLOT = { width: 380, height: 120, top: 14 };
const TIMED = { look: "lookup", read: "read", change: "change", sync: "close, fsync" };

const samples = [];
const events = [];
let previous = null;
let rebuildSize = 0;

const shorten = (path) => (path.length > PATH_MAX ? `…${path.slice(1 - PATH_MAX)}` : path);
const byId = (id) => document.getElementById(id);
const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);

function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

function shape(tag, attributes, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => made.setAttribute(name, value));
  made.append(...children);
  return made;
}

function scaled(value, step, units) {
  const power = Math.min(Math.floor(Math.log(Math.max(value, 1)) / Math.log(step)), units.length - 1);
  return `${Number((value / step ** power).toPrecision(3))}${units[power]}`;
}
const bytes = (value) => scaled(value, 1024, [" B", " KiB", " MiB", " GiB", " TiB", " PiB"]);
const count = (value) => scaled(Math.round(value), 1000, ["", "k", "M"]);
const time = (seconds) => scaled(seconds * 1e6, 1000, [" µs", " ms", " s"]);
const span = (seconds) => scaled(seconds, 60, [" s", " min", " h"]);

/** What each mount did each second between two overviews. A restarted one counts from zero. */
function rates(before, after) {
  const seconds = (after.at - before.at) / 1000;
  const rate = (old, now) => Math.max(now - old, 0) / seconds;
  const earlier = new Map(before.mounts.map((mount) => [mount.node, mount]));
  return after.mounts.map((mount) => {
    const old = earlier.get(mount.node) ?? mount;
    const totals = ["requests", "read", "written", "failures"].map((key) => [key, rate(old[key], mount[key])]);
    const buckets = (work) => mount.buckets[work].map((now, index) => rate(old.buckets[work][index], now));
    return { node: mount.node, ...Object.fromEntries(totals), buckets };
  });
}

function p99(mounts, work, bounds) {
  const histograms = mounts.map((mount) => mount.buckets(work));
  const counts = bounds.map((_, index) => sum(histograms.map((histogram) => histogram[index])));
  let wanted = sum(counts) * 0.99;
  for (const [index, inBucket] of counts.entries()) {
    const lower = bounds[index - 1] ?? 0;
    if (inBucket > 0 && inBucket >= wanted) return lower + ((bounds[index] - lower) * wanted) / inBucket;
    wanted -= inBucket;
  }
  return 0;
}

function addSample(mounts, bounds) {
  const total = (key) => sum(mounts.map((mount) => mount[key]));
  samples.push({
    requests: { served: total("requests"), failed: total("failures") },
    throughput: { read: total("read"), written: total("written") },
    latency: Object.fromEntries(Object.entries(TIMED).map(([work, name]) => [name, p99(mounts, work, bounds)])),
  });
  samples.splice(0, samples.length - SAMPLES_MAX);
}

function drawPlot(id, format) {
  const { width, height, top } = PLOT;
  const history = samples.map((sample) => sample[id]);
  const latest = Object.entries(history.at(-1));
  const peak = Math.max(...history.flatMap(Object.values));
  const slots = Math.max(history.length, SAMPLES_MIN) - 1;
  const x = (index) => width - ((history.length - 1 - index) * width) / slots;
  const y = (value) => height - 1 - ((height - 1 - top) * value) / (peak || 1);
  const rules = [0, peak / 2, peak].map((value) => shape("line", { x2: width, y1: y(value), y2: y(value) }));
  const lines = latest.map(([name], series) => {
    const points = history.map((values, index) => `${x(index)},${y(values[name])}`).join(" ");
    return shape("polyline", { points, class: `series-${series}` });
  });
  const scale = shape("text", { y: top - 4 }, `peak ${format(peak)}, over ${span((slots * POLL_MS) / 1000)}`);
  const legend = latest.map(([name, value], series) => element("span", `series-${series}`, `${name} ${format(value)}`));
  const plot = shape("svg", { viewBox: `0 0 ${width} ${height}` }, ...rules, ...lines, scale);
  byId(id).replaceChildren(byId(id).firstChild, plot, element("p", "legend", ...legend));
}

/** A style, and the words for it. */
function state(node) {
  if (!node.stores) return ["workstation", node.mounted ? "a mounted workstation" : "an absent workstation"];
  if (node.silent_seconds !== null) return ["silent", "silent"];
  if (node.standing !== "active") return ["leaving", node.standing.replace("maintenance", "in maintenance")];
  return node.full ? ["full", "full"] : ["up", "up"];
}

function drawMap(nodes, mounts) {
  const load = new Map(mounts.map((mount) => [mount.node, mount.requests]));
  const peak = Math.max(...load.values(), 100);
  const square = (node) => {
    const [style, words] = state(node);
    const made = element("span", `node ${style} ${node.on_council ? "council" : ""}`, node.node);
    const isWell = style === "up" || style === "workstation";
    made.style.setProperty("--strength", `${isWell ? 20 + (55 * (load.get(node.node) ?? 0)) / peak : 85}%`);
    made.title = [
      `Node ${node.node} at ${node.endpoint} is ${words}`,
      `${bytes(node.stored_bytes)} stored, ${bytes(node.free_bytes)} free`,
      `leads ${node.shards_led} shards; ${count(load.get(node.node) ?? 0)} requests/s`,
    ].join("\n");
    return made;
  };
  // A label that only one node has says nothing.
  const racks = Map.groupBy(nodes, (node) => node.rack);
  const label = (node) => (racks.get(node.rack).length > 1 && node.rack) || "storage";
  const groups = Map.groupBy(nodes, (node) => (node.stores ? label(node) : "workstations"));
  const rack = ([name, members]) => element("div", "rack", element("b", "", name), ...members.map(square));
  byId("map").replaceChildren(...[...groups].map(rack));
}

function drawTable(id, rows, whenEmpty) {
  const row = (cells) => element("tr", "", ...cells.map((cell) => element("td", "", cell)));
  byId(id).replaceChildren(...(rows.length ? rows.slice(0, ROWS_MAX) : [[whenEmpty]]).map(row));
}

function drawBanner(style, verdict, advice) {
  byId("banner").className = style;
  byId("verdict").textContent = verdict;
  const marked = (line) => line.split("`").map((part, index) => (index % 2 ? element("code", "", part) : part));
  byId("advice").replaceChildren(...advice.map((line) => element("li", "", ...marked(line))));
}

function drawFigures({ nodes, total_bytes, free_bytes, rebuild, steady, shards, council_leader }) {
  byId("space").textContent = `${bytes(free_bytes)} free of ${bytes(total_bytes)}`;
  byId("space-bar").value = 1 - free_bytes / total_bytes || 0;

  rebuildSize = rebuild.bytes_left && Math.max(rebuildSize, rebuild.bytes_left);
  const eta = rebuild.seconds_left === null ? "" : `, about ${span(rebuild.seconds_left)}`;
  const idle = steady ? "Nothing to do" : "Moving replicas";
  byId("rebuild").textContent = rebuildSize ? `${bytes(rebuild.bytes_left)} to copy${eta}` : idle;
  byId("rebuild-bar").value = 1 - rebuild.bytes_left / rebuildSize || 0;

  const stores = nodes.filter((node) => node.stores);
  const inTouch = stores.filter((node) => node.silent_seconds === null).length;
  const mounted = nodes.filter((node) => node.mounted).length;
  byId("headcount").textContent = `${inTouch} of ${stores.length} in touch, ${mounted} mounted`;
  byId("layout").textContent = `${shards} shards; node ${council_leader} leads the council`;
}

function noteEvents(before, after) {
  const note = (text) => events.unshift([new Date().toLocaleTimeString("en-GB"), text]);
  const was = new Map(before.nodes.map((node) => [node.node, state(node)[1]]));
  for (const node of after.nodes) {
    if (was.get(node.node) !== state(node)[1]) note(`Node ${node.node} is ${state(node)[1]}`);
    was.delete(node.node);
  }
  was.forEach((_, node) => note(`Node ${node} was removed`));
  if (before.council_leader !== after.council_leader) note(`Node ${after.council_leader} leads the council`);
  if (before.steady !== after.steady) note(after.steady ? "Copying finished" : "Copying began");
  if (before.safety !== after.safety) note(`The cluster is ${after.safety}`);
  events.splice(ROWS_MAX);
}

function draw(overview) {
  const { cluster } = overview;
  const mounts = previous ? rates(previous, overview) : [];
  if (previous) {
    noteEvents(previous.cluster, cluster);
    addSample(mounts, overview.bucket_seconds);
    drawPlot("requests", count);
    drawPlot("throughput", (value) => `${bytes(value)}/s`);
    drawPlot("latency", time);
  }
  byId("source").textContent = `as seen from node ${overview.node}`;
  drawBanner(cluster.safety, overview.verdict, cluster.advice);
  drawFigures(cluster);
  drawMap(cluster.nodes, mounts);
  const busiest = mounts.filter((mount) => mount.requests > 0).sort((a, b) => b.requests - a.requests);
  const nodeRow = (it) => [`Node ${it.node}`, `${count(it.requests)} requests/s`, `${bytes(it.read + it.written)}/s`];
  drawTable("busiest", busiest.map(nodeRow), "All are idle");
  const fileRow = (it) => [shorten(it.name), `${count(it.queries + it.changes)}/s`, `${count(it.recalls)} recalls/s`];
  drawTable("hot", overview.hot.map(fileRow), "The mounts' caches answer everything");
  drawTable("events", events, "None");
  previous = overview;
}

async function poll() {
  try {
    const response = await fetch("overview.json");
    if (!response.ok) throw new Error(await response.text());
    draw({ ...(await response.json()), at: performance.now() });
  } catch (error) {
    drawBanner("", "The cluster's state is not known.", [error.message]);
  }
  setTimeout(poll, POLL_MS);
}

poll();
