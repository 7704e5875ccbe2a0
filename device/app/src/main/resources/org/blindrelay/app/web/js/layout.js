// What a hull and safety report holds. To change the form, change this file.

import { isObject } from './patch.js';
import { clip } from './text.js';

export const DETAILS = { vessel: 'Vessel', port: 'Port', inspector: 'Inspector' };

export const RATINGS = { good: 'Good', monitor: 'Monitor', defect: 'Defect' };

export const SEVERITIES = { minor: 'Minor', major: 'Major', critical: 'Critical' };

export const CHECKLISTS = {
  hull: {
    title: 'Hull',
    items: {
      plating: 'Shell plating',
      frames: 'Frames and welds',
      ballast: 'Ballast tanks',
      rudder: 'Rudder and propeller',
    },
  },
  safety: {
    title: 'Safety',
    items: {
      lifeboats: 'Lifeboats and rafts',
      fire: 'Fire-fighting gear',
      doors: 'Watertight doors',
      alarms: 'Alarms and lighting',
    },
  },
};

const FINDING_PARTS = { text: 'description', closed: 'rectified' };
const OTHERS = { title: 'Title', date: 'Date', notes: 'Notes', findings: 'Findings' };

export const KNOWN_KEYS = Object.keys({ ...DETAILS, ...CHECKLISTS, ...OTHERS });

/** Whether people type a place together. Any other field is one value, which a write replaces. */
export function isSharedText(pointer) {
  return /^\/(notes|findings\/[^/]+(\/text)?)$/.test(pointer);
}

/** Whether the form fills a place from the keyboard. */
export function isTyped(pointer) {
  const isLine = ['title', ...Object.keys(DETAILS)].includes(pointer.slice(1));
  return isLine || /^\/(notes|findings\/[^/]+\/(text|location))$/.test(pointer);
}

export function blankReport(inspector) {
  const now = new Date();
  const date = new Date(now - now.getTimezoneOffset() * 60_000).toISOString().slice(0, 10);
  return {
    title: '',
    vessel: '',
    port: '',
    date,
    inspector,
    hull: {},
    safety: {},
    findings: [],
    notes: '',
  };
}

/** Any value as a line of text. Other programs may have written anything anywhere. */
export function asText(value) {
  return typeof value === 'string' ? value : (JSON.stringify(value) ?? '');
}

export function titleOf(name, report) {
  return asText(report.title) || ('title' in report ? 'Untitled report' : name);
}

export function findingsOf(report) {
  return Array.isArray(report.findings) ? report.findings : [];
}

export function openFindings(report) {
  return findingsOf(report).filter((finding) => !isObject(finding) || finding.closed !== true);
}

/** A photo's name, without what the app puts before it to make it unique. */
export function captionOf(name) {
  return name.replace(/^\d{13}-[0-9a-f]{4} /, '');
}

/** A finding's number and first words, since numbers shift as others come and go. */
export function findingLabel(index, finding) {
  const words = clip(asText(isObject(finding) ? finding.text : finding).trim(), 30);
  return `Finding ${index + 1}${words && ` (${words})`}`;
}

/** What the form calls a place in a report. */
export function labelOf(pointer, report = {}) {
  const [, section, item, part] = pointer.split('/');
  if (section === 'findings' && item !== undefined) {
    const isKnown = /^\d+$/.test(item);
    const finding = isKnown ? findingLabel(Number(item), findingsOf(report)[item]) : 'A finding';
    return part ? `${finding}, ${wordFor(FINDING_PARTS, part) ?? part}` : finding;
  }
  const list = wordFor(CHECKLISTS, section);
  const label =
    item === undefined
      ? (list?.title ?? wordFor({ ...DETAILS, ...OTHERS }, section))
      : list && wordFor(list.items, item);
  return label ?? pointer;
}

/** What the form calls a value. */
export function wordsOf(value) {
  if (typeof value === 'boolean') return value ? 'Yes' : 'No';
  return wordFor({ ...RATINGS, ...SEVERITIES }, asText(value)) ?? (asText(value) || '(empty)');
}

function wordFor(words, key) {
  return Object.hasOwn(words, key) ? words[key] : undefined;
}
