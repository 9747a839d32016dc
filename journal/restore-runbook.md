# Following the restore runbook paid twice, lost a post and undid controls

Found by two models that followed the runbook "Every machine lost" as written. Its steps had never been run as a test.

| After the restored position | Following the runbook | Now |
|---|---|---|
| A transfer was rejected, and paid again under a new id | Both ids were resubmitted, and both committed. | Members repeat only what committed or had no result. |
| A hold and its post | The post named the hold's old position, and got `not_found`. The payee was not paid. | The resolver finds the new position in its events. A passed deadline has its own rule. |
| An account was blocked | All clients were admitted at once, and the member withdrew its balance first. | Members stay out until the operator has repeated every control. |
| The approval key was rotated | The ended approvals worked again. | The rotation is one of those controls, and `restore` says so. |
| A token was created and revoked | The new admin token got its id, so repeating the revocation locked the operator out. | A restored table skips a billion ids. |

## Options for lost controls

The archive cannot list what it never received.

| Option | Assessment |
|---|---|
| Every restore ends all approvals and tokens | No control on an account would be covered. Each lost FX transfer would need its maker's new consent, and 15,000 members new secrets, before any could be repeated. |
| A control is acknowledged only once the archive has it | During an archive outage nobody could confirm a block or a revocation, which is when they are lost. |
| **The operator repeats them before members connect** | Chosen. It needs the operator's own record of its controls. |

## Test

`RestoreRunbookTest` runs the commands that it finds in the runbook, and lets the members act by its table. The accounts must end equal to those of the lost cluster.
`TokenTableTest.restoredTableAssignsNoIdThatTheLostLogHad` covers the ids.
