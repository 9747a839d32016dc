package com.hexmoor.server.gateway.approval;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.server.cluster.tokens.AccessPolicy;
import com.hexmoor.server.cluster.tokens.Token;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.messages.ChunkTokens;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;

/** Authorizes an operation that has approvals, against one version of the token table. */
public final class ApprovalVerifier {
    /** The result of a check. */
    public sealed interface Verdict {}

    /**
     * The operation may be sequenced.
     *
     * @param tokens the approvers' tokens, one for each approval
     * @param keys the key of each approval
     * @param approvedChecks as in {@link RecordPayload}
     */
    public record Approved(List<Token> tokens, List<Token> keys, BitSet approvedChecks) implements Verdict {
        /** Writes the record's payload, and makes it depend on the tokens and keys. Its submitter is the last in chunkTokens. */
        public void encodeRecord(long submitter, Operation operation, ByteWriter out, ChunkTokens chunkTokens) {
            var approvers = new long[tokens.size()];
            for (int index = 0; index < approvers.length; index++) {
                approvers[index] = tokens.get(index).principalNumber();
                chunkTokens.addApprover(tokens.get(index).id());
                chunkTokens.addApprover(keys.get(index).id());
            }
            RecordPayload.encode(submitter, approvers, approvedChecks, operation, out);
        }
    }

    /** The operation must not be sequenced. If isTableSuspect, a later version of the token table may approve it. */
    public record Denied(Reply.Failure failure, boolean isTableSuspect) implements Verdict {}

    /** The table evicts old revocations, after which an ended approval cannot be told from a forged one. */
    private static final String NOT_AUTHENTIC = "is not an approval of this cluster, or ended long ago";

    /** Retryable, because the leader can sequence an earlier submission of the transfer until it has revoked the token. */
    private static final Denied EXPIRY_NOT_LOGGED = new Denied(
            new Reply.Failure(
                    ErrorCode.OVERLOADED, "an approver's token has expired, and its revocation is not logged yet"),
            false);

    private final ApprovalCodec codec = new ApprovalCodec();

    /** Checks a valid operation. */
    public Verdict checkOperation(
            Token submitter, Operation operation, TokenTable table, List<String> ledgerCodes, long nowMillis) {
        var policy = new AccessPolicy(ledgerCodes);
        var approved = new Approved(new ArrayList<>(), new ArrayList<>(), new BitSet());
        var accounts = new HashSet<Request.AccountKey>();
        for (int index = 0; index < operation.approvalCount; index++) {
            ApprovalCodec.Approval approval = ApprovalCodec.decodeApproval(operation.approvals[index]);
            if (approval == null) {
                return createDenial(index, NOT_AUTHENTIC, false);
            }
            if (table.isUnassigned(approval.keyId()) || table.isUnassigned(approval.tokenId())) {
                return createDenial(index, NOT_AUTHENTIC, true);
            }
            Token key = table.findById(approval.keyId());
            Token approver = table.findById(approval.tokenId());
            // The tag comes first: an edited id must not reveal the state of another token.
            if (key == null || approver == null || !codec.isAuthentic(approval, key, approver, ledgerCodes)) {
                return createDenial(index, NOT_AUTHENTIC, false);
            }
            if (key.revoked()) {
                return createDenial(index, "has ended, because the approval key was rotated", false);
            }
            if (approver.revoked()) {
                return createDenial(index, "has ended, because its approver's token was revoked or has expired", false);
            }
            // The scope is checked again, because a restore can narrow it.
            if (!key.isApprovalKey() || policy.checkTerms(approver, approval.terms()) != null) {
                return createDenial(index, NOT_AUTHENTIC, false);
            }
            String mismatch = ApprovalRules.findMismatch(
                    approval.terms(), submitter.principal(), operation, approved.approvedChecks);
            if (mismatch != null) {
                return createDenial(index, mismatch, false);
            }
            if (operation.approvalCount > 1
                    && !ApprovalRules.collectAccounts(approval.terms()).stream().allMatch(accounts::add)) {
                return createDenial(index, "names an account that an earlier approval names", false);
            }
            if (approval.terms().isReusable()) {
                approved.approvedChecks.set(RecordPayload.getQuoteBit(operation));
            }
            approved.tokens.add(approver);
            approved.keys.add(key);
        }
        Reply.Failure refusal = policy.checkOperation(submitter, operation, approved.approvedChecks);
        if (refusal != null) {
            return new Denied(refusal, false);
        }
        return approved.tokens.stream().anyMatch(token -> token.isExpired(nowMillis)) ? EXPIRY_NOT_LOGGED : approved;
    }

    private static Denied createDenial(int index, String reason, boolean isTableSuspect) {
        return new Denied(new Reply.Failure(ErrorCode.FORBIDDEN, "approvals[" + index + "] " + reason), isTableSuspect);
    }
}
