// What a hull and safety report holds. To change the form, change this file.

import { isObject } from './patch.js';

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

const FINDING_PARTS = { text: 'description', location: 'location', severity: 'severity' };
const OTHERS = { title: 'Title', date: 'Date', notes: 'Notes', findings: 'Findings' };

export const KNOWN_KEYS = Object.keys({ ...DETAILS, ...CHECKLISTS, ...OTHERS });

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

/** What the form calls a place. */
export function labelOf(pointer) {
  const [, section, item, part] = pointer.split('/');
  if (section === 'findings' && item !== undefined) {
    const finding = /^\d+$/.test(item) ? `Finding ${Number(item) + 1}` : 'A finding';
    return part ? `${finding}: ${wordFor(FINDING_PARTS, part) ?? part}` : finding;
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
  return wordFor({ ...RATINGS, ...SEVERITIES }, asText(value)) ?? (asText(value) || '(empty)');
}

function wordFor(words, key) {
  return Object.hasOwn(words, key) ? words[key] : undefined;
}
