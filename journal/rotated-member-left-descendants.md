# An often rotated member left a leaked token's descendants valid

**Found by** a model testing the revocation of tokens and the rejections under quotes on real processes.

**How it showed.** A member created a `member_admin` token, rotated its own 9 times, and revoked the first. That token's child still committed a transfer.

**Cause.** `isRotation` used `Ancestors.mayContain`, which over-approximates, so the revocation counted as a rotation.

**Fix.** Only a caller that names the token rotates it. The command has the caller's id, and spares a newer caller and the tokens that name it, which the over-approximation would otherwise end. An exact ancestry needs a limit on rotations or unbounded tokens.

**Test.** `MemberAdminTest.oftenRotatedMemberEndsALeakedTokensDescendantsAndKeepsItsOwn`.

**Cost.** One more varint in the command. Revoking a creator that the caller no longer names also ends that creator's other descendants.
