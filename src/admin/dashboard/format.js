// Text and elements. Text from the cluster is only ever set as textContent or as an attribute
// value, never parsed as markup.
"use strict";

const getElement = (id) => document.getElementById(id);
const formatNumber = (value) => value.toLocaleString("en-US");
const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
const formatPercent = (fraction) => `${(100 * fraction).toFixed(1)}%`;
const divide = (part, whole) => (whole > 0 ? part / whole : 0);

function formatSize(bytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const index = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), units.length - 1);
  return `${Number((bytes / 1024 ** index).toFixed(index === 0 ? 0 : 1))} ${units[index]}`;
}

function formatLatency(seconds) {
  return seconds >= 1 ? `${Number(seconds.toPrecision(3))} s` : `${Number((1000 * seconds).toPrecision(3))} ms`;
}

function formatDuration(seconds) {
  const whole = Math.round(seconds);
  if (whole >= 3600) {
    return `${Math.floor(whole / 3600)} h ${Math.floor((whole % 3600) / 60)} min`;
  }
  return whole >= 60 ? `${Math.floor(whole / 60)} min ${whole % 60} s` : `${whole} s`;
}

function createElement(tag, className = "", text = "") {
  return Object.assign(document.createElement(tag), { className, textContent: text });
}

function setText(id, text, className) {
  const element = getElement(id);
  element.textContent = text;
  if (className !== undefined) {
    element.className = className;
  }
}

// Leaves unchanged or selected content alone, so that the operator can copy a command.
function replaceIfChanged(element, source, createChildren) {
  const text = JSON.stringify(source);
  const selection = getSelection();
  const isSelected = !selection.isCollapsed && element.contains(selection.anchorNode);
  if (element.dataset.source !== text && !isSelected) {
    element.dataset.source = text;
    element.replaceChildren(...createChildren());
  }
}

// Each cell is text or an element.
function createRow(cells) {
  const row = createElement("tr");
  cells.forEach((content) => row.appendChild(createElement("td")).append(content));
  return row;
}

// Sets the parts of `text` between backticks as code.
function createSentence(text, tag = "span", className = "") {
  const element = createElement(tag, className);
  element.append(...text.split("`").map((part, index) => (index % 2 === 0 ? part : createElement("code", "", part))));
  return element;
}

// Takes a problem, or the explanation of a volume.
function appendAdvice(parent, { reason, action, command, warning }) {
  parent.append(createSentence(reason));
  if (action) {
    parent.append(createSentence(action, "div", "muted"));
  }
  if (command) {
    parent.appendChild(createElement("div", "muted", "Run: ")).append(createElement("code", "", command));
  }
  if (warning) {
    parent.append(createSentence(`Can lose data: ${warning}`, "div", "loss critical"));
  }
  return parent;
}
