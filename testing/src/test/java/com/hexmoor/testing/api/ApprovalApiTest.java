package com.hexmoor.testing.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.model.AccessToken;
import com.hexmoor.protocol.model.AccountRange;
import com.hexmoor.protocol.model.TransferId;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Approvals through HTTP, checked against the OpenAPI document. */
class ApprovalApiTest {
    private static final String EXPIRY = "'expires_at':'2100-01-01T00:00:00Z'";

    @Test
    void memberCollectsADirectDebitAndRetriesItAfterARotation() {
        long debtor = SharedCluster.openAccount("USD", 100);
        long creditor = SharedCluster.openAccount("USD", 0);
        CheckedApi approver = createMember("debtor", debtor, 0);
        CheckedApi submitter = createMember("creditor", creditor, 1);
        TransferId id = TransferId.create();
        String terms =
                "{'submitter':'creditor','transfer_id':'%s',%s,'legs':[{'ledger':'usd','account':%d,'amount':-60}]}"
                        .formatted(id, EXPIRY, debtor);
        assertThat(submitter.expectProblem(403, "POST", "/v1/approvals", terms)).contains("USD:" + debtor);
        String approval =
                approver.send("POST", "/v1/approvals", terms).get("approval").asText();
        String transfer = "{" + EXPIRY + ",'approvals':['" + approval + "'],"
                + CheckedApi.formatTransfer(id, debtor, creditor, 60).substring(1);

        String position =
                submitter.submitTransfers(transfer).get(0).get("position").asText();
        JsonNode entry = submitter.get("/v1/ledgers/USD/transfers/" + id);
        assertThat(entry.get("approved_by")).isEqualTo(CheckedApi.parseJson("['debtor']"));
        assertThat(entry.has("approvals")).isFalse();
        assertThat(CheckedApi.ADMIN.get("/v1/log?limit=1&from=" + position).at("/entries/0"))
                .isEqualTo(entry);

        submitter.expectProblem(403, "DELETE", "/v1/approvals/key", "");
        CheckedApi.ADMIN.send("DELETE", "/v1/approvals/key", "");
        JsonNode retry = submitter.submitTransfers(transfer).get(0);
        assertThat(retry.path("duplicate").asBoolean()).as("%s", retry).isTrue();
        assertThat(retry.get("position").asText()).isEqualTo(position);
        assertThat(SharedCluster.readBalance("USD", creditor)).isEqualTo(60);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'submitter':'a'                                 | -1     | either a transfer_id or
            'submitter':'a','reusable':false                | -1     | either a transfer_id or
            'submitter':'a','reusable':true,'transfer_id':1 | -1 1   | either a transfer_id or
            'submitter':'a','reusable':'yes'                | -1 1   | reusable: expected true or false
            'submitter':'a','reusable':true                 | -1     | one debit and at least one credit
            'submitter':'a','reusable':true                 | -1 -2  | one debit and at least one credit
            'submitter':'a','transfer_id':1                 | 1      | legs has no debit
            'submitter':'a','transfer_id':1                 | -1 0   | legs[1].amount=0
            'submitter':'a','transfer_id':1                 | -1 -1  | legs[1] repeats an account
            'submitter':'a b','transfer_id':1               | -1     | submitter must be
            'transfer_id':1                                 | -1     | missing field 'submitter'
            """)
    void invalidTermsNameTheirDefect(String fields, String amounts, String expectedMessage) {
        String legs = Stream.of(amounts.split(" "))
                .map(Long::parseLong)
                .map(amount -> "{'ledger':'USD','account':%d,'amount':%d}".formatted(10 + amount, amount))
                .collect(Collectors.joining(","));
        assertThat(CheckedApi.ADMIN.expectProblem(
                        400, "POST", "/v1/approvals", "{" + fields + "," + EXPIRY + ",'legs':[" + legs + "]}"))
                .contains(expectedMessage);
    }

    @Test
    void approvalsPastTheirLimitsRefuseOnlyTheirTransfer() {
        String content = CheckedApi.formatTransfer(TransferId.create(), 1, 2, 3).substring(1);
        JsonNode results = CheckedApi.ADMIN
                .sendUnchecked(
                        "POST",
                        "/v1/transfers",
                        "{'transfers':[{'approvals':['a','b','c','d','e']," + content + ",{'approvals':['"
                                + "a".repeat(3001) + "']," + content + ",{'approvals':['a']," + content + "]}")
                .parseJson()
                .get("results");
        assertThat(results.findValuesAsText("code"))
                .containsExactly("invalid_transfer", "invalid_transfer", "forbidden");
        assertThat(results.findValuesAsText("message")).allMatch(message -> message.startsWith("approvals"));
    }

    private static CheckedApi createMember(String principal, long account, int gatewayIndex) {
        AccessToken token = SharedCluster.getClient()
                .createToken(principal, TokenRole.TRANSFER, List.of(new AccountRange("USD", account, account)))
                .join();
        return new CheckedApi(token.secret(), gatewayIndex);
    }
}
