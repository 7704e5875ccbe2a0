# drydock-1: a backup without its bodies was listed as whole

Status: fixed, with [drydock-2](drydock-2-a-backup-vouches-for-a-rotten-photo.md#drydock-1).
