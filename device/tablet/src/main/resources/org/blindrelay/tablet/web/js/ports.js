// A tablet's pages have always had the one origin, so no drafts wait on another.

export const blockedPorts = new Map();

export async function watchFormerPorts() {}
