from hexmoor import create_id


def create_leg(account, amount):
    return {"ledger": account[0], "account": account[1], "amount": amount}


def create_transfer(payer, payee, amount, **fields):
    return {"id": create_id(), "legs": [create_leg(payer, -amount), create_leg(payee, amount)], **fields}


def read_balances(client, *accounts):
    return [balance.balance for balance in client.read_balances(accounts).balances]
