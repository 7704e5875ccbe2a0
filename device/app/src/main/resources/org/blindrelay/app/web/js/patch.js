// JSON Pointers, and the few patch operations that the form makes, applied to the page's copy.
import { parse } from './api.js';

export function isObject(value) {
  return (
    value !== null && typeof value === 'object' && !Array.isArray(value) && !JSON.isRawJSON?.(value)
  );
}

export function parentOf(pointer) {
  return pointer.slice(0, pointer.lastIndexOf('/'));
}

export function childOf(pointer, key) {
  return `${pointer}/${key.replaceAll('~', '~0').replaceAll('/', '~1')}`;
}

export function valueAt(value, pointer) {
  const child = (parent, key) =>
    (isObject(parent) || Array.isArray(parent)) && Object.hasOwn(parent, key)
      ? parent[key]
      : undefined;
  return keys(pointer).reduce(child, value);
}

/** A number keeps its digits, as 7.90 does its zero. */
export function copyOf(value) {
  return parse(JSON.stringify(value));
}

/** Applies one operation in place, and returns the document. */
export function apply(document, operation) {
  const value = 'value' in operation ? copyOf(operation.value) : undefined;
  if (operation.path === '') return value;
  const parent = valueAt(document, parentOf(operation.path));
  const key = keys(operation.path).at(-1);
  if (operation.op === 'splice') {
    const text = [...parent[key]];
    const tail = text.slice(operation.at + operation.delete).join('');
    parent[key] = text.slice(0, operation.at).join('') + operation.insert + tail;
  } else if (Array.isArray(parent) && operation.op !== 'replace') {
    if (operation.op === 'remove') parent.splice(Number(key), 1);
    else parent.splice(key === '-' ? parent.length : Number(key), 0, value);
  } else if (operation.op === 'remove') {
    delete parent[key];
  } else {
    Object.defineProperty(parent, key, {
      value,
      enumerable: true,
      writable: true,
      configurable: true,
    });
  }
  return document;
}

export function keys(pointer) {
  const unescape = (key) => key.replaceAll('~1', '/').replaceAll('~0', '~');
  const steps = pointer.split('/').slice(1);
  return pointer.includes('~') ? steps.map(unescape) : steps;
}
